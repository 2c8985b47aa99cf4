// Package relaylist stores the depots through which a firewalled client reaches other sites. The
// list is beside the credentials, and not in the configuration, whose readers refuse unknown fields.
package relaylist

import (
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/rpc/transport"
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

// NewRouter returns the router of a client at site. It has no relays while the list is missing or damaged.
func NewRouter(credentialsPath string, site exnode.Site, managers []managerclient.Manager) *transport.Router {
	return transport.NewRouter(transport.Routes{RemoteManagers: ListRemoteManagers(managers, site), ListRelays: func() []string {
		var stored storedList
		_ = jsonfile.ReadVersioned(getPath(credentialsPath), formatVersion, &stored) // the next renewal of the login replaces it
		return stored.Sites[site]
	}})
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
