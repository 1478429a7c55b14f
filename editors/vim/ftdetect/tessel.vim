autocmd BufNewFile,BufRead *.tsl set filetype=tessel
