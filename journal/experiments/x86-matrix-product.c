#include <immintrin.h>
#include <stdio.h>
#define N 384
static double a[N][N],b[N][N],c[N][N];
int main(){for(int i=0;i<N;i++)for(int j=0;j<N;j++)a[i][j]=i-j,b[i][j]=1.0/(i+j+1);
for(int r=0;r<100;r++)for(int i=0;i<N;i+=4)for(int j=0;j<N;j+=12){__m256d s[4][3]={0};const double*p=&a[i][0],*q=&b[j][0];
#pragma GCC unroll 4
for(int k=0;k<N;k++,p+=4,q+=12)for(int x=0;x<4;x++){__m256d v=_mm256_broadcast_sd(p+x);for(int y=0;y<3;y++)s[x][y]=_mm256_fmadd_pd(v,_mm256_loadu_pd(q+4*y),s[x][y]);}
for(int x=0;x<4;x++)for(int y=0;y<3;y++)_mm256_storeu_pd(&c[i+x][j+4*y],s[x][y]);}
printf("%a\n",c[7][9]);}
