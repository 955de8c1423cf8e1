#!/usr/bin/env python3
"""Splits the folders and gives the classes the field's names. It is run once, at the root of a checkout.

String literals stay as they are, so nothing that a program prints changes. The journal keeps its words, and only its links move."""
import os
import re
import subprocess
from pathlib import Path

CODE = (".cpp", ".hpp", ".c", ".h")
ANYWHERE = r"(src|tests|docs)/"
CORE = r"src/core/|tests/(core|sim|progress|cases)/|tests/fuzz/(engine|forge|rig|findings)"
PROTOCOL = CORE + r"|src/wire/(frames|beats)|src/agent/(?!sessions)|tests/agent/unhurried|src/transport/tcp/datagrams"
RUNTIME = r"src/(?!mpi)|tests/(core|sim|progress|fuzz|agent|bootstrap|cli|wire|launch)/"

# Each rule has the files that it holds in, and whole identifiers with their new names.
NAMES = [
    (ANYWHERE, "Outbox:Sender Inbox:Receiver Pacer:CongestionWindow PortWindow:FairShare Intake:IngressScheduler Outlet:EgressScheduler "
               "Herald:HeartbeatWriter Tenancy:RankLifecycle Greeters:Acceptor Reception:Acceptor Lineage:ForkGuard Movers:BulkLanes "
               "AgentKeeper:AgentSupervisor Keeper:Watchdog Stint:BatchLimit Ticket:SequenceNumber VerdictFrame:NackFrame "
               "Invitation:Resume InvitationFrame:ResumeFrame ReceiptFrame:SliceAckFrame Estrangement:Quarantine"),
    (CORE + "|docs/", "Server:Responder server_:responder_ Gate:BackpressureGate Hold:Backpressure Succession:IncarnationOrder "
                      "succession_:incarnation_order_ Ending:Termination ending_:termination_ Losses:PeerFailures losses_:peer_failures_"),
    (r"src/core/", "server:responder"),
    (CORE + "|src/agent/|docs/", "Seat:SlotState"),
    (r"src/core/|tests/(core|sim|fuzz)/|src/agent/(agent|sessions)|docs/", "Turn:CommandBatch turn_for:batch_for"),
    (r"src/launch/|tests/launch/", "Turn:ProcessLock"),
    (RUNTIME + "|tests/cases/|docs/", "Card:AgentId"),
    (r"src/rank/|tests/rank/", "Meeting:Topology"),
    (r"src/cli/|tests/cli/", "Picture:JobSnapshot picture:job_snapshot picture_:job_snapshot_"),
]
# The same for the parts of identifiers, between underscores or capitals.
PARTS = [
    (ANYWHERE, "outbox:sender inbox:receiver pacer:congestion_window intake:ingress outlet:egress herald:heartbeat_writer tenancy:lifecycle "
               "greeters:acceptor reception:acceptor lineage:fork_guard movers:bulk_lanes stint:batch_limit obituary:death_notice "
               "census:snapshot censuses:snapshots estrangement:quarantine estranged:quarantined estrange:quarantine courtesy:priority"),
    (r"src/(?!launch)|tests/(?!launch)", "keeper:watchdog"),
    (RUNTIME + "|tests/cases/", "ticket:sequence tickets:sequences beat:heartbeat beats:heartbeats"),
    (PROTOCOL, "verdict:nack verdicts:nacks invitation:resume invitations:resumes receipt:slice_ack challenge:ping challenges:pings "
               "challenged:pinged echo:pong echoes:pongs echoed:ponged"),
    (RUNTIME + "|tests/cases/", "card:agent_id cards:agent_ids"),
]
# The words of comments and documents.
WORDS = [
    (ANYWHERE, "outbox:sender inbox:receiver pacer:congestion_window herald:heartbeat_writer stint:batch stints:batches obituary:death_notice "
               "census:snapshot estrangement:quarantine estranged:quarantined estranges:quarantines keeper:watchdog keepers:watchdogs "
               "movers:copy_workers ticket:sequence_number tickets:sequence_numbers"),
    (r"src/(core|wire|agent)/|tests/(core|sim)/|docs/(wire|architecture|simulation|scale)", "beat:heartbeat beats:heartbeats echo:pong echoes:pongs"),
    (r"src/core/|src/wire/(frames|beats)|tests/(core|sim)/|docs/(architecture|simulation|scale)", "challenge:ping challenges:pings challenged:pinged"),
    (r"src/core/|src/wire/frames|docs/(wire|architecture)", "receipt:slice_ACK receipts:slice_ACKs"),
    (r"src/core/(protocol|frames)|src/wire/frames|docs/wire", "verdict:NACK verdicts:NACKs invitation:resume_frame invitations:resume_frames"),
    (r"src/core/membership/|src/wire/(beats|identity|job_table|greeting|ledger)|src/(launch|bootstrap)/", "card:agent_id cards:agent_ids"),
]
KEPT = re.compile(r"sleep_ticket_|.*[eE]mulated_?[cC]ard.*|read_control_through_card|keepers_|.*verdict_on.*|verdict_patience|.*AFlagBeats.*|.*Verdict(?!Frame).+|.+Verdict.*")
OTHER_CARD = r"src/agent/(emulation|network|agent\.hpp)"

STEMS = ("outbox:sender outbox_answers:sender_answers outbox_holds:sender_backpressure inbox:receiver server:responder pacer:congestion_window "
         "port_window:fair_share intake:ingress_scheduler outlet:egress_scheduler gate:backpressure_gate hold:backpressure "
         "herald:heartbeat_writer succession:incarnation_order ending:termination tenancy:rank_lifecycle losses:peer_failures "
         "losses_tenures:peer_failures_tenures turn:command_batch stint:batch_limit census_taker:snapshot_taker")
CORE_FOLDERS = {
    "transfer": "puller puller_turns regions pin_cache extent_set rota waiting_room holdups bad_buffers",
    "pacing": "pacer port_window rate_meter intake outlet fair_queue host_load",
    "endpoint": "endpoint endpoints context_index context_members tenancy losses losses_tenures lasting_loss leave_deadline resolver sweeper "
                "last_words leaving pauses",
    "link": "links stream lease long_link probe black_hole_watch byte_progress round_trip collections evictions progress renewal",
    "": "turn",
}
RANK_FOLDERS = {
    "api": "endpoint operations request errors handles waiting deadline",
    "memory": "allocation_holds allocations_in_use arena bounce_buffers copy_budget copy_pool courier page_check pager range_allocator node_reserve",
    "collective": "collective group_log group_state meeting reduction schedules whereabouts",
}
OTHER_FILES = ("src/agent/greeters:acceptor src/agent/bulk/movers:bulk_lanes src/launch/reception:acceptor src/launch/agent_keeper:agent_supervisor "
               "src/launch/turn:process_lock src/cli/status/picture:job_snapshot src/wire/beats:heartbeats src/wire/census:snapshot")
# A case or a bug belongs to the first area that matches its name.
AREAS = [
    ("mpi-files", r"mpi-.*(file|atomic-(mode|write)|atomic-reads|read-|-read|write|seek|preallocate|opening|pointer|displacement|long-name)"),
    ("mpi", r"(^|-)mpi-|^sharers-"),
    ("provider", r"provider"),
    ("tools", r"^(doctor|trace|watch|install|pkg-config|readme|commands-|checkpoint-example|promise-rows|status|explain|bench|upgrade)"),
    ("security", r"other-user|another-user|impostor|secret|all-zero-key|reused-id"),
    ("launch", r"ctrl-z|launcher|srun|slurm|mpirun|mpiexec|output|filter|^(order-to-stop|grace|lines-|last-lines|arguments|continue|crash-loop|nested|"
               r"wrong-rank|stalled|quick-continue|next-job|busy-leftover)|(the|a|host)-job|status|under-stop|is-not-blamed|finished-machine|rejoin"),
    ("collectives", r"collective|group|allreduce|blames|broken-context"),
    ("memory", r"page|stuck|held-up|holdup|alloc|arena|buffer(?!ed)|memory|courier|heap|dead-key|expose"),
    ("limits", r"limit|descriptor|thread|runs-out|^agent-aborts|^join-|overflows|dumpable|stderr"),
    ("matching", r"(the|envelope)-cap|mask|claim|cancel|dropped-|deep-queue|heir|flood(ed|-on-a)|every-context|budget"),
    ("progress", r"^(halo|head-starts|fetch|burst|small-|block|middling|local-blocks|long-access|transfer|throttled|receive-in-a-pile)"),
    ("links", r"link|lane|black-hole|cut|reset|large-packets|stream|trickle"),
    ("leaving", r"leav|flush|has-left|that-left"),
    ("membership", r""),
]


def pairs(text: str) -> dict[str, str]:
    return dict(pair.split(":") for pair in text.split())


def rules_for(path: str, rules: list[tuple[str, str]]) -> dict[str, str]:
    return {old: new for scope, text in rules if re.match(scope, path) for old, new in pairs(text).items()}


def area_of(name: str) -> str:
    return next(area for area, pattern in AREAS if re.search(pattern, name))


def folder_of(stem: str, folders: dict[str, str], default: str) -> str:
    return next((folder for folder, stems in folders.items() if stem in stems.split()), default)


def new_path(path: str) -> str:
    folder, name = os.path.split(path)
    stem, suffix = re.fullmatch(r"(.*?)((?:_test)?\.[^.]*|)", name).groups()
    if found := re.match(r"(src|tests)/core/?(protocol|membership|memory|insight|)$", folder):
        inner = folder_of(stem, CORE_FOLDERS, found[2].replace("protocol", "message"))
        return os.path.join(found[1], "core", inner, pairs(STEMS).get(stem, stem) + suffix)
    if folder == "src/rank" and suffix in CODE:
        stem_now = pairs("keeper:watchdog meeting:topology lineage:fork_guard courtesy:priority").get(stem, stem)
        return f"src/rank/{folder_of(stem, RANK_FOLDERS, 'session')}/{stem_now}{suffix}"
    if f"{folder}/{stem}" in pairs(OTHER_FILES):
        return f"{folder}/{pairs(OTHER_FILES)[f'{folder}/{stem}']}{suffix}"
    if folder == "tests/transport":
        layer = "agent" if stem == "port" else "os" if re.search("datagrams|handshake|multicast|^socket", stem) else "ipc"
        return f"tests/{layer}/{name}"
    if found := re.match(r"tests/cases/([^/]+)/(.*)", path):
        return f"tests/cases/{area_of(found[1])}/{found[1]}/{found[2]}"
    if folder == "journal" and ("**How it show" in Path(path).read_text() or Path("tests/cases", stem).exists()):
        return f"journal/bugs/{area_of(stem)}/{name}"
    for old, new in pairs("transport/tcp:os transport/local:ipc transport/profiles:agent/emulation").items():
        if folder == f"src/{old}":
            return f"src/{new}/{name}"
    return path


class Renamer:
    """Rewrites the text of one file, which had the given path."""

    def __init__(self, path: str, moves: dict[str, str], namespaces: dict[str, str]) -> None:
        self.path, self.moves, self.namespaces = path, moves, namespaces
        self.names, self.parts, self.words = (rules_for(path, rules) for rules in (NAMES, PARTS, WORDS))
        if re.match(OTHER_CARD, path):
            del self.parts["card"]

    def identifier(self, name: str) -> str:
        if name in self.names or KEPT.fullmatch(name):
            return self.names.get(name, name)

        def part(found: re.Match[str]) -> str:
            new = self.parts.get(found[0].lower())
            if new is None:
                return found[0]
            return new.title().replace("_", "") if found[0][0].isupper() else new
        return re.sub(r"[A-Z]?[a-z]+", part, name)

    def prose(self, text: str) -> str:
        def word(found: re.Match[str]) -> str:
            article, old = found[1] or "", found[2]
            before = text[:found.start(2)]
            is_code = before.count("`") % 2 == 1 or re.search(r"_|.[A-Z]", old) or (old[0].isupper() and re.search(r"[a-z,] $|::$", before))
            new = self.identifier(old) if is_code else old
            if new == old and not is_code and old.lower() in self.words:
                new = self.words[old.lower()].replace("_", " ")
                new = new[0].upper() + new[1:] if old[0].isupper() else new
            if article and new != old:
                article = article[0] + ("n " if new[0] in "aeiouAEIOU" else " ")
            return article + new
        return re.sub(r"(?<![\w/-])([Aa]n? )?([A-Za-z]\w*)\b(?![/-]|\.\w)", word, text)

    def code(self, text: str) -> str:
        def token(found: re.Match[str]) -> str:
            if found[0].startswith(("//", "/*")):
                return self.prose(found[0])
            return self.identifier(found[0]) if found[0][0].isalpha() and not found[0].startswith('R"') else found[0]
        text = re.sub(r"\btransport::(\w+)", lambda found: f"{self.namespaces.get(found[1], 'ipc')}::{found[1]}", text)
        home = self.moves[self.path].split("/")[1]
        text = text.replace("orrery::transport", f"orrery::{home if home != 'cases' else 'os'}")
        return re.sub(r"""#include [^\n]*|//[^\n]*|/\*.*?\*/|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|\d[\w']*|'(?:\\.|[^'\\])+'|[A-Za-z]\w*""",
                      token, text, flags=re.S)

    def references(self, text: str) -> str:
        old_folder, new_folder = os.path.dirname(self.path), os.path.dirname(self.moves[self.path])

        def moved(found: re.Match[str]) -> str:
            name = found[0]
            if name.startswith("../") or text[max(0, found.start() - 2):found.start()] == "](":
                target = self.moves.get(os.path.normpath(os.path.join(old_folder, name)))
                return os.path.relpath(target, new_folder) if target else name
            for root in ("", "src/", "tests/") if not self.path.startswith("journal/") else ():
                if "/" in name and root + name in self.moves:
                    return self.moves[root + name].removeprefix(root)
            return name
        text = re.sub(r'\$\(dirname "\$0"\)/\.\./lib\.sh', '$(dirname "$0")/@@/lib.sh', text)
        text = re.sub(r"\$here/(?=\.\./)", "$here@@", text)
        text = re.sub(r"(?<![\w./-])(\.\./)*[\w-][\w./-]*\w", moved, text)
        return text.replace("/@@/lib.sh", "/../../lib.sh").replace("$here@@", "$here/")

    def rewrite(self, text: str) -> str:
        if self.path.endswith(CODE) and not re.match(r"include|bench|examples|tests/(faults|promises|mpi)/", self.path):
            text = self.code(text)
        elif self.path.startswith("docs/") and self.path != "docs/contract.md":
            text = "".join(line if line.startswith("    ") and "$" in line else self.prose(line) for line in text.splitlines(True))
        return self.references(text)


def main() -> None:
    files = subprocess.check_output(["git", "ls-files"], text=True).splitlines()
    moves = {path: new_path(path) for path in files}
    for case in Path("tests/cases").glob("*/"):
        moves.setdefault(str(case), f"tests/cases/{area_of(case.name)}/{case.name}")
    for folder in ("tests/promises", "docs", "journal", "examples", "bench"):
        moves[folder] = folder
    namespaces = {}
    for folder, namespace in (("local", "ipc"), ("profiles", "agent"), ("tcp", "os")):
        for header in Path("src/transport", folder).glob("*.hpp"):
            declarations = "".join(line for line in header.read_text().splitlines(True) if re.match(r"[\w\[]", line))
            namespaces |= dict.fromkeys(re.findall(r"(?:class|struct|using) (\w+)|$", declarations), namespace)
            namespaces |= dict.fromkeys(re.findall(r"\b([a-z_]+)(?:\(| =)", declarations), namespace)
    for path in files:
        if not path.endswith(".png") and not path.startswith("tools/rename/"):
            text = Path(path).read_text()
            if (new := Renamer(path, moves, namespaces).rewrite(text)) != text:
                Path(path).write_text(new)
    for path in files:
        if moves[path] != path:
            os.renames(path, moves[path])


main()
