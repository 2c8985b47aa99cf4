package platform

import (
	"os"
	"path/filepath"
	"strings"
)

// MakeAbsolute is filepath.Abs, but resolves ".." as the kernel does: after the symlinks before it, including those in $PWD.
func MakeAbsolute(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	index := strings.LastIndex(path+"/", "/../")
	if index < 0 {
		return filepath.Clean(path), nil
	}
	prefix, err := filepath.EvalSymlinks(path[:index+len("/..")])
	return filepath.Join(prefix, path[index+len("/.."):]), err
}
