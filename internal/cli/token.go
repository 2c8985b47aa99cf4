package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const defaultTokenValidity = units.Duration(24 * time.Hour)

// tokenFlags describe a token to create.
type tokenFlags struct {
	grant    *pb.Grant
	validity units.Duration
}

func addTokenFlags(command *cobra.Command) *tokenFlags {
	f := &tokenFlags{grant: &pb.Grant{UseCount: 1}, validity: defaultTokenValidity}
	command.Flags().StringVar(&f.grant.Site, "site", "", "site of the user or node that redeems the token")
	command.Flags().Var(&f.validity, "expires", "time after which the token is invalid")
	requireFlags(command, "site")
	return f
}

func (a *app) newTokenCommand() *cobra.Command {
	create := &cobra.Command{
		Use:     "create --role depot|manager --site SITE",
		Short:   "Print a token with which a node joins the cluster",
		Example: "  depotfs token create --role depot --site site-b --uses 40",
		Args:    cobra.NoArgs,
	}
	flags := addTokenFlags(create)
	create.Flags().StringVar(&flags.grant.Role, "role", "", "depot or manager; a manager receives the certificate authority's key")
	create.Flags().StringVar(&flags.grant.Name, "name", "", "name of the node; lets an existing depot join again")
	create.Flags().Uint32Var(&flags.grant.UseCount, "uses", 1, "number of nodes that may join with the token")
	requireFlags(create, "role")
	create.RunE = a.withConnection(func(ctx context.Context, connection *access.Connection, _ []string) error {
		if !identity.Role(flags.grant.GetRole()).IsNode() {
			return newUsageError(`--role is %q, expected depot or manager; for a person, use "depotfs user add"`, flags.grant.GetRole())
		}
		return a.printNewToken(ctx, connection, flags, "depotfs "+flags.grant.GetRole()+" run --token TOKEN")
	})
	return newParentCommand("token", "Create join tokens for nodes", create)
}

func (a *app) printNewToken(ctx context.Context, connection *access.Connection, flags *tokenFlags, usage string) error {
	token, err := connection.CreateToken(ctx, flags.grant, time.Duration(flags.validity))
	if err != nil {
		return err
	}
	text, err := token.Encode()
	if err != nil {
		return err
	}
	if token.IsNewSite {
		fmt.Fprintf(a.stderr, "depotfs: %s is a new site, which counts as a failure domain of its own. Discard the token if that name is a mistake.\n", flags.grant.GetSite())
	}
	a.printProgress("Pass this token privately. Within %v, its recipient runs: %s", flags.validity, usage)
	return a.printResult(jsonObject{"token": text}, "%s", text)
}
