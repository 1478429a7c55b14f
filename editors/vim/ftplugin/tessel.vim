setlocal commentstring=//\ %s comments=:// expandtab shiftwidth=2 smartindent

" :make checks the program and jumps to the first mistake.
setlocal makeprg=tessel\ check\ %:S
setlocal errorformat=%Eerror[%*[^]]]:\ %m,%Z%*[\ ]-->\ %f:%l:%c,%-G%.%#
