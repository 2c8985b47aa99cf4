package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/test/harness"
)

const roleAnonymous identity.Role = ""

var (
	anyCaller    = append([]identity.Role{roleAnonymous}, identity.AllRoles...)
	usersOnly    = []identity.Role{identity.RoleUser, identity.RoleAdmin}
	adminsOnly   = []identity.Role{identity.RoleAdmin}
	managersOnly = []identity.Role{identity.RoleManager}
)

// accessRule says which kind of node serves an endpoint, and who may call it.
type accessRule struct {
	server  identity.Role
	callers []identity.Role
}

// rpcRules has a rule for each service, and for each method that differs from its service.
var rpcRules = map[protoreflect.Name]accessRule{
	"AccessService":       {identity.RoleManager, adminsOnly},
	"RenewCertificate":    {identity.RoleManager, identity.AllRoles},
	"GetCaller":           {identity.RoleManager, identity.AllRoles},
	"ChangeUserGroup":     {identity.RoleManager, usersOnly},
	"ListUserGroups":      {identity.RoleManager, usersOnly},
	"DirectoryService":    {identity.RoleManager, []identity.Role{identity.RoleDepot}},
	"EnrollmentService":   {identity.RoleManager, anyCaller},
	"FileService":         {identity.RoleManager, usersOnly},
	"GroupService":        {identity.RoleManager, adminsOnly},
	"GetGroupStatus":      {identity.RoleManager, slices.Concat(usersOnly, managersOnly)},
	"LeaseService":        {identity.RoleManager, managersOnly},
	"ReachabilityService": {identity.RoleManager, managersOnly},
	"DepotContactService": {identity.RoleManager, managersOnly},
	"RepairService":       {identity.RoleManager, managersOnly},
	"ConfirmModes":        {identity.RoleManager, adminsOnly}, // an empty request confirms the modes of all users
	"RetirementService":   {identity.RoleManager, []identity.Role{identity.RoleDepot}},
	"MaintenanceService":  {identity.RoleManager, usersOnly},
	"TaskService":         {identity.RoleManager, usersOnly},
	"RuleService":         {identity.RoleManager, usersOnly},
	"SetDraining":         {identity.RoleManager, adminsOnly},
	"UploadService":       {identity.RoleManager, usersOnly},
	"DepotService":        {identity.RoleDepot, identity.AllRoles},
	"ExchangeLoad":        {identity.RoleDepot, []identity.Role{identity.RoleDepot}},
	"InventoryService":    {identity.RoleDepot, managersOnly},
	"ManagerListService":  {identity.RoleDepot, managersOnly},
	"TrackerService":      {identity.RoleDepot, []identity.Role{identity.RoleDepot}},
}

type endpoint struct {
	method, path, contentType string
	accessRule
}

const unaryContentType, streamContentType = "application/proto", "application/connect+proto"

// listEndpoints returns the plain HTTP endpoints and every RPC in the protobuf
// registry, so a new service fails the test until it has a rule.
func listEndpoints(t *testing.T) []endpoint {
	endpoints := []endpoint{
		{http.MethodGet, "/healthz", "", accessRule{identity.RoleManager, anyCaller}},
		{http.MethodGet, "/readyz", "", accessRule{identity.RoleManager, anyCaller}},
		{http.MethodGet, "/metrics", "", accessRule{identity.RoleManager, identity.AllRoles}},
		{http.MethodPost, "/raft/format-6/envelopes", "", accessRule{identity.RoleManager, managersOnly}},
		{http.MethodPost, "/raft/format-6/snapshot", "", accessRule{identity.RoleManager, managersOnly}},
		{http.MethodGet, "/healthz", "", accessRule{identity.RoleDepot, anyCaller}},
		{http.MethodGet, "/metrics", "", accessRule{identity.RoleDepot, identity.AllRoles}},
		{http.MethodPost, "/v1/write", "", accessRule{identity.RoleDepot, identity.AllRoles}},
		{http.MethodPost, "/v1/store", "", accessRule{identity.RoleDepot, identity.AllRoles}},
		{http.MethodPut, "/v1/allocation", "", accessRule{identity.RoleDepot, identity.AllRoles}},
		{http.MethodPost, "/v1/load", "", accessRule{identity.RoleDepot, anyCaller}},
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("depotfs.v1", func(file protoreflect.FileDescriptor) bool {
		for index := range file.Services().Len() {
			endpoints = append(endpoints, listServiceEndpoints(t, file.Services().Get(index))...)
		}
		return true
	})
	return endpoints
}

func listServiceEndpoints(t *testing.T, service protoreflect.ServiceDescriptor) (endpoints []endpoint) {
	require.Contains(t, rpcRules, service.Name())
	for index := range service.Methods().Len() {
		method, contentType := service.Methods().Get(index), unaryContentType
		if method.IsStreamingServer() || method.IsStreamingClient() {
			contentType = streamContentType
		}
		rule, found := rpcRules[method.Name()]
		if !found {
			rule = rpcRules[service.Name()]
		}
		endpoints = append(endpoints, endpoint{http.MethodPost, fmt.Sprintf("/%s/%s", service.FullName(), method.Name()), contentType, rule})
	}
	return endpoints
}

var errorCodePattern = regexp.MustCompile(`"code":"(\w+)"`)

// sendRequest returns the Connect error code of the endpoint's reply, or "" if it has none.
func (e endpoint) sendRequest(t *testing.T, cluster *harness.Cluster, caller *identity.Credentials, body []byte) (string, error) {
	server := cluster.SelectNodes(func(node localcluster.Node) bool { return node.Role == e.server })[0]
	if e.contentType == streamContentType {
		body = make([]byte, 5) // the envelope of an empty message
	}
	request, err := http.NewRequestWithContext(t.Context(), e.method, "https://"+server.Address+e.path, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", e.contentType)
	httpClient := transport.Dialer{Credentials: caller}.NewClient(e.server)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if match := errorCodePattern.FindSubmatch(reply); match != nil {
		return string(match[1]), err
	}
	return "", err
}

func TestEveryEndpointChecksItsCaller(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Replicas: 1})
	authority, endpoints := loadAuthority(t, cluster), listEndpoints(t)
	callers := map[identity.Role]*identity.Credentials{roleAnonymous: identity.NewAnonymousCredentials(authority.Certificate)}
	for _, role := range identity.AllRoles {
		callers[role] = identitytest.Issue(t, authority, role, "test-"+string(role), "site-01")
	}
	foreign := identitytest.Issue(t, identitytest.NewAuthority(t), identity.RoleAdmin, "admin", "site-01")
	foreign.Authority = authority.Certificate

	for _, e := range endpoints {
		for role, caller := range callers {
			code, err := e.sendRequest(t, cluster, caller, nil)
			require.NoError(t, err, "%s as %q", e.path, role)
			isRefused := code == "unauthenticated" || code == "permission_denied"
			assert.Equal(t, !slices.Contains(e.callers, role), isRefused, "%s as %q returned %q", e.path, role, code)
		}
		_, err := e.sendRequest(t, cluster, foreign, nil)
		assert.Error(t, err, "%s accepted another cluster's certificate", e.path)
	}
}

func TestEveryEndpointRefusesRevokedCallerAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Replicas: 1})
	cluster.MustRun("user", "add", "former", "--site", "site-01", "--admin")
	cluster.MustRun("user", "revoke", "former")
	revoked := identitytest.Issue(t, loadAuthority(t, cluster), identity.RoleAdmin, "former", "site-01")
	depotHealth := endpoint{http.MethodGet, "/healthz", "", accessRule{server: identity.RoleDepot}}
	harness.WaitUntil(t, "the depot learns of the revocation", func() bool {
		code, _ := depotHealth.sendRequest(t, cluster, revoked, nil)
		return code == "unauthenticated"
	})

	cluster.Stop(cluster.Nodes()...)
	for _, node := range cluster.Nodes() {
		cluster.Start(node)
		for _, e := range slices.DeleteFunc(listEndpoints(t), func(e endpoint) bool { return e.server != node.Role }) {
			code, err := e.sendRequest(t, cluster, revoked, nil)
			require.NoError(t, err)
			assert.Equal(t, "unauthenticated", code, e.path)
		}
		cluster.Kill(node)
	}
}

func TestEveryRPCLimitsRequestSize(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Replicas: 1})
	oversized := make([]byte, 16<<20+1)
	for _, e := range slices.DeleteFunc(listEndpoints(t), func(e endpoint) bool { return e.contentType != unaryContentType }) {
		caller := identitytest.Issue(t, loadAuthority(t, cluster), e.callers[len(e.callers)-1], "caller", "site-01")
		code, err := e.sendRequest(t, cluster, caller, oversized)
		require.NoError(t, err, e.path)
		assert.Equal(t, "resource_exhausted", code, e.path)
	}
}
