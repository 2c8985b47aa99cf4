package managerclient

import "github.com/suvela/depotfs/exnode"

type managerFields interface {
	~struct {
		Address string      `json:"address"`
		Site    exnode.Site `json:"site"`
	}
}

// ConvertManagers converts between [Manager] and its equivalent in package client.
func ConvertManagers[To, From managerFields](managers []From) []To {
	converted := make([]To, len(managers))
	for index, manager := range managers {
		converted[index] = To(manager)
	}
	return converted
}
