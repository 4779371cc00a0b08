#!/bin/sh
# The system's Python, able to import the coppice package that was built beside this.
package_root=$(dirname "$(readlink -f "$0")")/../python
PYTHONPATH=$package_root${PYTHONPATH:+:$PYTHONPATH} exec /usr/bin/python3 "$@"
