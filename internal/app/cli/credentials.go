package cli

import (
	"cmp"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/certs"
)

// tokenVariable has no flag, since any user of a machine can see a command's arguments.
const tokenVariable = "TERN_TOKEN"

// credentialFlags say who a client command is.
type credentialFlags struct{ ca, certs, tokenFile string }

func (f *credentialFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.ca, "ca", "", "use TLS, and trust the authority in this "+certs.AuthorityFile+" `FILE`")
	flags.StringVar(&f.tokenFile, "token-file", "", "present the token in this `FILE` (default: the one in $"+tokenVariable+")")
	flags.StringVar(&f.certs, "certs", "", "use TLS as a node does, with every right, by this machine's `FOLDER` from 'tern certs'")
}

// load completes what a cluster.json gave, if anything, with what the user says.
func (f *credentialFlags) load(c tern.Credentials) (_ tern.Credentials, err error) {
	if f.certs != "" {
		folder, err := certs.Open(f.certs, slog.Default())
		if err != nil {
			return c, err
		}
		c = tern.Credentials{TLS: folder.Node()}
	} else if f.ca != "" {
		if c.TLS, err = certs.Trusting(f.ca); err != nil {
			return c, err
		}
	}
	token := []byte(os.Getenv(tokenVariable))
	if f.tokenFile != "" {
		token, err = os.ReadFile(f.tokenFile)
	}
	c.Token = cmp.Or(strings.TrimSpace(string(token)), c.Token)
	return c, err
}
