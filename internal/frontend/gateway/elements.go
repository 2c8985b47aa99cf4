package gateway

import (
	"encoding/xml"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
)

const (
	storageClass          = "STANDARD"
	checksumElementPrefix = "Checksum"
)

type ownerElement struct{ ID, DisplayName string }

// gatewayOwner is the one S3 account, which owns everything.
var gatewayOwner = ownerElement{"depotfs", "depotfs"}

// namedElement is an element whose name varies, such as ChecksumCRC32.
type namedElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// propertyElements describe an object or a part.
type propertyElements struct {
	ETag         string
	LastModified string
	Checksum     *namedElement
}

func encodeProperties(properties objectstore.Properties) propertyElements {
	elements := propertyElements{ETag: quoteETag(properties.ETag), LastModified: formatTime(properties.ModTime)}
	if sum := properties.Checksum; sum.Algorithm != "" {
		elements.Checksum = &namedElement{xml.Name{Local: checksumElementPrefix + string(sum.Algorithm)}, sum.Value}
	}
	return elements
}

// findChecksum returns the first checksum among elements, if any.
func findChecksum(elements []namedElement) (checksum.Checksum, error) {
	for _, element := range elements {
		if name, isChecksum := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix); isChecksum && element.Value != "" {
			algorithm, err := checksum.ParseAlgorithm(name)
			return checksum.Checksum{Algorithm: algorithm, Value: element.Value}, err
		}
	}
	return checksum.Checksum{}, nil
}

func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z") }

func quoteETag(etag string) string { return `"` + etag + `"` }

func unquoteETag(text string) string { return strings.Trim(strings.TrimSpace(text), `"`) }
