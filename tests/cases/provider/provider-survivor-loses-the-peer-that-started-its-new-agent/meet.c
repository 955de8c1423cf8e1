// usage: meet FOLDER OWN OTHER
// Opens an endpoint and waits for the fault to pass. Only then does it meet the other, and send to
// it.
#include "../../common/fabric/side.h"

int main(int argc, char** argv) {
  long one = 1;
  MUST(chdir(argv[1]));
  open_domain();
  open_endpoint();
  mark("opened");
  await("go");
  meet(argv[2], argv[3]);
  sleep(1);
  const ssize_t refusal = fi_tsend(endpoint, &one, sizeof one, NULL, 0, 0, &one);
  printf("the %s's send gave: %s\n", argv[2],
         fi_strerror(refusal ? -refusal : next_completion(6000)));
  sleep(2);
  return fi_close(&endpoint->fid);
}
