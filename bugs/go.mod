// The scripts build their own Go files. This file keeps those out of the project's module.
module kestrel/bugs

go 1.26
