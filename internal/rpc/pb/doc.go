// Package pb holds the messages generated from the definitions in proto/.
package pb

//go:generate buf generate
