// Package smallfile reads configuration and credentials files, whose path a user may have mistaken.
package smallfile

import (
	"fmt"
	"io"
	"os"
)

const maxMebibytes = 16

// Read is [os.ReadFile], but refuses a large or endless file.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxMebibytes<<20+1))
	if len(data) > maxMebibytes<<20 {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB", path, maxMebibytes)
	}
	return data, err
}
