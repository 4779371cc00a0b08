#!/bin/sh
# The system's Python, able to import the coppice package that was built beside this.
build=$(dirname "$(readlink -f "$0")")/..
PYTHONPATH=$build/python${PYTHONPATH:+:$PYTHONPATH}:$build/python-libraries exec /usr/bin/python3 "$@"
