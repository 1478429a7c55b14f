#!/bin/sh
# What `tessel demo` does, in a folder with survey.tsl, tomography.tsl and verdict.tsl.
set -e
show() { printf '\n$ tessel %s\n' "$*" && "${TESSEL:-tessel}" "$@"; }

show run survey.tsl -n 2 --output input
show run tomography.tsl -n 2 --params params.json --input input --output output --job job
show run verdict.tsl -n 2
show report job --output report.html
printf '\nTo see the recovered checkerboard, open file://%s/report.html\n' "$PWD"
