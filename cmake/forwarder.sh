#!/bin/sh
# A wheel's bin/tessel. The installation itself is in libexec, since `pip install --target` drops lib.
self=$(PATH=/usr/bin:/bin readlink -f "$0")
own=${self%/*/*}/libexec/tessel

# Beside a copy of this script, anybody might have put a `libexec`.
installer=
for owner in $(PATH=/usr/bin:/bin stat -c %u "$self" "${own%/*}" "$own" "$own/bin" "$own/bin/tessel" 2>/dev/null || echo none); do
  if [ "$owner" != "${installer:=$owner}" ] && [ "$owner" != 0 ]; then
    echo "error: $own is missing, or belongs to another user than $self. Link to the command instead of copying it" >&2
    exit 1
  fi
done
exec "$own/bin/tessel" "$@"
