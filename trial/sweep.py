import os,sys,subprocess,json,statistics as st,queue,threading,time
pre=os.getcwd()+'/build/release'; seed=str(int(time.time())%1000)
R='RTO=200 '; L=R+'LOWAT=1024 '
V=['OLD=1','peer','','RENO=1 NOBBR=1','QUEUE=1000']
S=['--scale','0.1','--compute-ms','40']
K=[('100 25 0',4,[],0),('500 10 0',4,[],0),('2000 2 10',3,[],0),('100 25 0',12,S,0),('500 10 0',12,S,0),('2000 2 10',8,S,0),('2000 2 10',5,S,1)]
if len(sys.argv)>1: V=V[:2]; K=K[3:4]
def env_of(v): return dict(os.environ,PREFIX=pre,LIMIT='30',**{'X_'+k:x for k,x in (e.split('=') for e in v.split() if '=' in e)})
def result(r): return json.loads([l for l in r.stdout.splitlines() if l.startswith('{')][-1])
q=queue.Queue(); out={}
for i,k in sorted(enumerate(K),key=lambda e:e[0]!=2):
    for v in V: q.put((v,i,k))
def work(c):
    while True:
        try: v,i,(link,steps,extra,pp)=q.get_nowait()
        except queue.Empty: return
        env=env_of(v); env['C0']=str(c)
        if pp: env['PER_PACKET']='1'
        r=subprocess.run(['trial/net.sh',*link.split(),'peer' if v=='peer' else 'native',pre+'/bin/orrery-bench'+('-openmpi' if v=='peer' else ''),'larkspur','--in-job','--machines','2','--ranks-per-machine','3','--steps',str(steps),'--seed',seed,'--link-gbit',link.split()[1],'--json','--each-step',*extra],env=env,capture_output=True,text=True)
        try:
            j=result(r); e=j['each_step']; assert j['errors']==0
            out[v,i]=(f"{st.mean(e['ratio']):.2f}" if link[0]=='2' else f"{st.mean(e['added_ms']):.0f}")+(f"/{st.mean(e['between_pieces_ms']):.0f}/{st.mean(e['last_reads_ms']):.0f}" if i<3 else '')
        except Exception: out[v,i]='X'; print(r.stderr[-200:])
T=[threading.Thread(target=work,args=(c,)) for c in ([8] if len(sys.argv)>1 else (0,8,16,24))]
[t.start() for t in T]; [t.join() for t in T]
for v in V: print(v.replace(L,'L+') or 'new',*(out[v,i] for i in range(len(K))))
if len(sys.argv)==1:
  for x in ('--steps 6','--steps 150 --compute-ms 10 --scale 0.025'):
   for v in ('OLD=1','','NOFILTER=1'):
    j=result(subprocess.run([pre+'/bin/orrery',*f'bench larkspur --machines 3 --ranks-per-machine 8 --cores-per-machine 8 {x} --json --seed'.split(),seed],env=env_of(v),capture_output=True,text=True))
    print('lo',v,round(j['step_ms_p50'],2),round(j['added_ms_p50'],2),round(j['overhead_cpu_s'],4),j['errors'])
