package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/certs"
)

// tokenVariable has no flag, since any user of a machine can see a command's arguments.
const tokenVariable = "TERN_TOKEN"

// credentialFlags say who a client command is.
type credentialFlags struct {
	ca, certs, tokenFile string
	flags                *pflag.FlagSet
	prefix               string // Of the names of the flags, if they are for a second cluster.
}

func (f *credentialFlags) add(flags *pflag.FlagSet) {
	f.flags = flags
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
	token, given := os.LookupEnv(variable(f.prefix + "token"))
	source := "$" + variable(f.prefix+"token")
	if f.flags.Changed(f.prefix+"token-file") || f.tokenFile != "" {
		text, err := readText(f.tokenFile)
		if err != nil {
			return c, fmt.Errorf("--token-file: %w", err)
		}
		token, given, source = string(text), true, f.tokenFile
	}
	// With no token, the command would have the rights of cluster.json's admin, or of a node.
	if token = strings.TrimSpace(token); given && token == "" && (f.tokenFile != "" || f.certs != "" || c.Token != "") {
		return c, fmt.Errorf("%s holds no token: put one there, or do without it", source)
	}
	c.Token = cmp.Or(token, c.Token)
	return c, nil
}

// readText returns a file as UTF-8, without the byte order mark that Notepad and PowerShell write.
func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	return text, err
}
