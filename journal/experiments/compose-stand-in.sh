#!/bin/bash
# Makes a three-service Compose project in the current folder, for bench/own_project.py, and pushes
# stand-ins for its official images to the registry on loopback that it is given. They are Debian's
# packages, in layers of about the official images' sizes.
#
# Usage: compose-stand-in.sh 127.0.0.1:PORT
set -euo pipefail
registry=$1
mkdir -p base shop/web
mmdebstrap --variant=apt --include=python3-flask,python3-psycopg2,python3-redis bookworm base/python.tar /etc/apt/sources.list.d/debian.sources &
mmdebstrap --variant=apt --include=postgresql-15 bookworm base/postgres.tar /etc/apt/sources.list.d/debian.sources &
mmdebstrap --variant=apt --include=redis-server bookworm base/redis.tar /etc/apt/sources.list.d/debian.sources &
wait
for name in python postgres redis; do
  skopeo copy --dest-tls-verify=false tarball:base/$name.tar docker://$registry/$name:1
done
rm -r base

cat >shop/compose.yaml <<END
services:
  db:
    image: $registry/postgres:1
    user: postgres
    environment: {PATH: "/usr/lib/postgresql/15/bin:/usr/bin", PGDATA: /var/lib/postgresql/data}
    command: sh -c 'initdb && echo host all all all trust >>\$\$PGDATA/pg_hba.conf && exec postgres -h 0.0.0.0 -k /tmp'
    healthcheck: {test: pg_isready -h localhost, interval: 5s}
  cache:
    image: $registry/redis:1
    command: redis-server --protected-mode no
    healthcheck: {test: redis-cli ping, interval: 5s}
  web:
    build: web
    ports: ["8000:5000"]
    depends_on: {db: {condition: service_healthy}, cache: {condition: service_healthy}}
    healthcheck: {test: "bash -c '</dev/tcp/localhost/5000'", interval: 5s}
END
cat >shop/web/Dockerfile <<END
FROM $registry/python:1
COPY app.py /
CMD ["python3", "-m", "flask", "run", "--host", "0.0.0.0"]
END
cat >shop/web/app.py <<END
import flask, psycopg2, redis
app = flask.Flask(__name__)
@app.route("/")
def index():
    version = psycopg2.connect("host=db user=postgres").server_version
    return f"{redis.Redis('cache').incr('hits')} {version} {open(__file__).read()}"
END
