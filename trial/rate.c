// rate THREADS dup|one : like the rate benchmark, through MPI
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static int T,me,np,R=4000; static MPI_Comm cs[64]; static pthread_barrier_t bar;
static void*work(void*a){int t=(long)a,h=np/2,peer=(me+h)%np; long b[64][2]; MPI_Request q[64];
 for(int r=0;r<R;r++){ for(int i=0;i<64;i++) if(me<h){b[i][0]=r*64+i;MPI_Isend(b[i],16,MPI_BYTE,peer,t,cs[t],q+i);} else MPI_Irecv(b[i],16,MPI_BYTE,peer,t,cs[t],q+i);
  MPI_Waitall(64,q,MPI_STATUSES_IGNORE);
  if(me<h)MPI_Recv(0,0,MPI_BYTE,peer,t,cs[t],MPI_STATUS_IGNORE); else {MPI_Send(0,0,MPI_BYTE,peer,t,cs[t]); for(int i=0;i<64;i++) if(b[i][0]!=r*64+i){puts("WRONG");abort();}} } return 0;}
int main(int c,char**v){int p;T=atoi(v[1]);MPI_Init_thread(&c,&v,T>1||c>3?MPI_THREAD_MULTIPLE:MPI_THREAD_SINGLE,&p);MPI_Comm_rank(MPI_COMM_WORLD,&me);MPI_Comm_size(MPI_COMM_WORLD,&np);
 for(int t=0;t<T;t++) if(v[2][0]=='d')MPI_Comm_dup(MPI_COMM_WORLD,cs+t); else cs[t]=MPI_COMM_WORLD;
 for(int k=0;k<4;k++){pthread_t th[64];MPI_Barrier(MPI_COMM_WORLD);double t0=MPI_Wtime();
 for(long t=1;t<T;t++)pthread_create(th+t,0,work,(void*)t); work(0); for(int t=1;t<T;t++)pthread_join(th[t],0);
 MPI_Barrier(MPI_COMM_WORLD); if(!me)printf("%.1f ",64.0*R*T*(np/2)/(MPI_Wtime()-t0)/1e6);} if(!me)puts("M/s"); MPI_Finalize();}
