// nr THREADS contexts|one|endpoints : windows of 64 messages of 16 B, pinned threads
#include <orrery/orrery.hpp>
#include <chrono>
#include <cstdio>
#include <thread>
#include <vector>
#include <algorithm>
#include <sched.h>
using namespace orrery; using C=std::chrono::steady_clock;
int main(int,char**v){int T=atoi(v[1]);char m=v[2][0];auto job=Job::join().value();Group w=job.world();int me=w.rank().value,h=w.size()/2;Rank peer{(me+h)%w.size()};
 std::vector<Endpoint> es;es.reserve(T);std::vector<Group> g;
 for(int t=0;t<T;t++){ if(m=='e'){es.push_back(Endpoint::open().value());Address a=es[t].address();std::vector<Address> all(w.size());w.allgather(std::span{&a,1},std::span{all}).value();g.push_back(es[t].group(Context{9},all).value());} else g.push_back(m=='c'?w.with_context(Context(t+1)).value():w);}
 cpu_set_t mine;sched_getaffinity(0,sizeof mine,&mine);std::vector<int> cs;for(int c=0;c<CPU_SETSIZE;c++)if(CPU_ISSET(c,&mine))cs.push_back(c);
 const int R=4000;std::vector<double> out;
 auto work=[&](int t){cpu_set_t s;CPU_ZERO(&s);CPU_SET(cs[t%cs.size()],&s);if(T>1)sched_setaffinity(0,sizeof s,&s);long b[64][2];Request q[64];
  for(int r=0;r<R;r++){for(int i=0;i<64;i++)if(me<h){b[i][0]=r*64+i;q[i]=g[t].send(peer,Tag(t),std::span{b[i]});}else q[i]=g[t].receive(peer,Tag(t),std::span{b[i]});
   wait_all(q).value();for(auto&x:q)x={};
   if(me<h)g[t].receive(peer,Tag(t),Bytes{}).wait().value();else{for(int i=0;i<64;i++)if(b[i][0]!=r*64+i){puts("WRONG");abort();}g[t].send(peer,Tag(t),ConstBytes{}).wait().value();}}};
 for(int k=0;k<5;k++){w.barrier().value();auto t0=C::now();{std::vector<std::jthread> p;for(int t=0;t<T;t++)p.emplace_back(work,t);}w.barrier().value();out.push_back(64.*R*T*h/std::chrono::duration<double,std::micro>(C::now()-t0).count());}
 std::ranges::sort(out);if(!me)printf("%.1f(%.1f-%.1f)\n",out[2],out[0],out[4]);}
