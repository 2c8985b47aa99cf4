package catalog

import "slices"

// findRecreatedDirectory returns the directory that a new one at path succeeds, or else the zero value. The
// result has the group for the new one, whose parent has parentGroup. Another user's group must not open new data.
func (t *transaction) findRecreatedDirectory(path, parentGroup string) (_ Entry, hadOwnGroup bool, _ error) {
	former, err := t.access.findOwnFormerDirectory(path)
	if err != nil || t.predatesFormat(4) {
		return former, false, err
	}
	hadOwnGroup = former.hasOwnGroup()
	switch mode := former.Attributes.GetMode(); {
	case former.Group == "" || former.Group == parentGroup || former.Owner == t.caller.GetName():
	case t.access.isMember(former.Group):
		if !former.getProtection().hidesAnything() {
			former.Group, err = t.access.chooseNarrowerGroup(former.Group, parentGroup)
		}
	case former.getProtection().isPrivate():
		former = former.withMode(mode &^ (^mode >> 3 & 0o007)) // the members now count as others
		former.Group = ""
	default:
		former.Group = parentGroup
	}
	return former, hadOwnGroup, err
}

// chooseNarrowerGroup returns the group whose members all belong to the other too, or "" if there is none.
func (a *Access) chooseNarrowerGroup(first, second string) (group string, err error) {
	group, isCached := a.narrowerGroups[[2]string{first, second}]
	if isCached {
		return group, nil
	} else if a.narrowerGroups == nil {
		a.narrowerGroups = map[[2]string]string{}
	}
	if group, err = a.reader.findNarrowerGroup(first, second); err == nil {
		a.narrowerGroups[[2]string{first, second}] = group
	}
	return group, err
}

func (r *reader) findNarrowerGroup(first, second string) (string, error) {
	isFirstSubset, isSecondSubset := true, true
	for principal, err := range r.ScanPrincipals() {
		if err != nil {
			return "", err
		}
		isInFirst, isInSecond := slices.Contains(principal.GetGroups(), first), slices.Contains(principal.GetGroups(), second)
		isFirstSubset, isSecondSubset = isFirstSubset && (isInSecond || !isInFirst), isSecondSubset && (isInFirst || !isInSecond)
	}
	switch {
	case isFirstSubset:
		return first, nil
	case isSecondSubset:
		return second, nil
	default:
		return "", nil
	}
}
