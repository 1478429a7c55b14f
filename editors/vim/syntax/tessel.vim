" Syntax highlighting for Tessel.
if exists("b:current_syntax")
  finish
endif

syntax keyword tesselControl if then else for each while iterate break continue return reverse
syntax keyword tesselOperator and or not div in of at by where per scan exclusive
syntax keyword tesselDeclaration import flush subnormals param tunable let var record direction extern fn region reduction inout
syntax keyword tesselStatement input output read write from to print assert
syntax keyword tesselStep state identity accumulate accumulate_run combine finalize
syntax keyword tesselModifier approximate commutative noncommutative sparse dense border wide
syntax keyword tesselType bool i32 int f32 f64 c64 c128 string utc
syntax keyword tesselConstant true false inf nan pi index

syntax match tesselCall "\<\h\w*\ze("
syntax match tesselRegion "\<\u\l\w*\>"
syntax match tesselNumber "\<\d[0-9_]*\(\.\.\@![0-9_]*\)\=\([eE][+-]\=\d\+\)\=i\="
syntax match tesselShift "@\|\.\.\|?"
syntax match tesselValue "{[^{}]*}" contained
syntax match tesselEscape "\\.\|{{\|}}" contained
syntax region tesselString start=+"+ skip=+\\.+ end=+"+ oneline contains=tesselValue,tesselEscape
syntax match tesselComment "//.*" contains=@Spell

highlight default link tesselControl Conditional
highlight default link tesselOperator Keyword
highlight default link tesselDeclaration Keyword
highlight default link tesselStatement Statement
highlight default link tesselStep Label
highlight default link tesselModifier StorageClass
highlight default link tesselType Type
highlight default link tesselConstant Constant
highlight default link tesselCall Function
highlight default link tesselRegion Structure
highlight default link tesselNumber Number
highlight default link tesselShift Operator
highlight default link tesselValue Special
highlight default link tesselEscape SpecialChar
highlight default link tesselString String
highlight default link tesselComment Comment

let b:current_syntax = "tessel"
