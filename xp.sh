n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
S=SCALE:1; A=$S+APP:1500+FWD:500; P=$A+PMIN:2000+PCOUNT:6
case $n in
0) python3 xp.py /tmp/chain "--duration=68s,V=/$S/$A/$P/$P+PER:32/$S+PER:32/$S+PER:10";;
1) python3 xp.py /tmp/chain @xv,MUTEX=1,--duration=12s;;
2) python3 xp.py /tmp/chain "@xv,--duration=20s,V=/$S";;
esac
