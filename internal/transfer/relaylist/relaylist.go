// Package relaylist stores the depots through which a firewalled client reaches other sites. The
// list is beside the credentials, and not in the configuration, whose readers refuse unknown fields.
package relaylist

import (
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const formatVersion = 1

// List has the addresses of the relays at each site.
type List map[exnode.Site][]string

type storedList struct {
	Version int  `json:"version"`
	Sites   List `json:"sites"`
}

func getPath(credentialsPath string) string {
	return strings.TrimSuffix(credentialsPath, ".pem") + ".relays"
}

// Save replaces the list that belongs to credentialsPath.
func (l List) Save(credentialsPath string) error {
	return jsonfile.Write(getPath(credentialsPath), storedList{formatVersion, l})
}

// loadList returns an empty list if the file is missing or damaged. The next renewal of the login replaces it.
func loadList(credentialsPath string) List {
	var stored storedList
	if jsonfile.ReadVersioned(getPath(credentialsPath), formatVersion, &stored) != nil || stored.Sites == nil {
		return List{}
	}
	return stored.Sites
}

// ListRemoteManagers returns the addresses of the managers that are not at site.
func ListRemoteManagers(managers []managerclient.Manager, site exnode.Site) (addresses []string) {
	for _, manager := range managers {
		if manager.Site != site {
			addresses = append(addresses, manager.Address)
		}
	}
	return addresses
}
