#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int fd[4],T,R=60;long B;char*m;pthread_barrier_t all,per[4];double w[60],s[60];
double now(){struct timespec t;clock_gettime(1,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
void*go(void*a){long i=(long)a,f=i/T,k=i%T,n=B/T/4096*4096;for(int r=0;r<R;r++){pthread_barrier_wait(&all);double t=now();
pwrite(fd[f],m+f*(4<<20)+k*n,n,(r%2)*(4<<20)+k*n);pthread_barrier_wait(per+f);if(i==0)w[r]=now()-t;if(!k)fdatasync(fd[f]);pthread_barrier_wait(&all);if(!i)s[r]=now()-t;usleep(4000);}return 0;}
int c(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
int main(){m=aligned_alloc(2<<20,16<<20);madvise(m,16<<20,MADV_HUGEPAGE);for(int i=0;i<16<<20;i++)m[i]=rand();
for(int f=0;f<4;f++){char n[9];sprintf(n,"f%d",f);fd[f]=open(n,O_WRONLY|O_CREAT|O_DIRECT,0600);pwrite(fd[f],m,8<<20,0);fsync(fd[f]);}
long cs[][2]={{4096,1},{1400000,1},{2800000,1},{2800000,2},{2800000,4},{2800000,8}};
for(int j=0;j<6;j++){B=cs[j][0];T=cs[j][1];pthread_barrier_init(&all,0,4*T);for(int f=0;f<4;f++)pthread_barrier_init(per+f,0,T);
pthread_t t[64];for(long i=0;i<4*T;i++)pthread_create(t+i,0,go,(void*)i);for(int i=0;i<4*T;i++)pthread_join(t[i],0);
qsort(w,R,8,c);qsort(s,R,8,c);printf("%ldx%d %.2f/%.2f; ",B/1000,T,w[R/2],s[R/2]);}puts("");}
