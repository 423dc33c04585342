package store

import (
	"crypto/rand"
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// A folder's identity is the name of an empty file, where neither a flipped
	// bit in a data block nor a truncation can reach it.
	identityPrefix = "identity."
	folderFormat   = "1"

	partialSuffix = ".partial"
	probeName     = "probe"
	trialName     = probeName + partialSuffix
)

// claimFolder checks that the folder is this node's, or makes an empty one so. It
// returns the disk's identity.
func claimFolder(folder disk.FS, cluster, node string) (string, error) {
	entries, err := folder.List()
	if err != nil {
		return "", err
	}
	var identities []string
	holdsFiles := false
	for _, e := range entries {
		if _, ok := storefmt.ParseName(e.Name); ok {
			holdsFiles = true
		} else if strings.HasPrefix(e.Name, identityPrefix) {
			identities = append(identities, e.Name)
		}
	}
	if len(identities) == 0 && holdsFiles {
		return "", errs.New(errs.Precondition,
			"the folder holds data but no %s* file to say whose: put that file back, or keep this folder and choose another --dir", identityPrefix)
	}
	var id string
	for _, identity := range identities {
		if id, err = checkIdentity(identity, cluster, url.PathEscape(node)); err != nil {
			return "", err
		}
	}
	if len(identities) != 1 {
		// With several, one folder has been written over another, and it is neither. The new
		// identity is durable before they go, so that no crash leaves one of them alone.
		id = rand.Text()
		if err := touch(folder, identityPrefix+strings.Join([]string{folderFormat, cluster, id, url.PathEscape(node)}, "."), nil); err != nil {
			return "", err
		}
		if err := folder.SyncNames(); err != nil {
			return "", err
		}
		for _, identity := range identities {
			err = errors.Join(err, folder.Remove(identity))
		}
	}
	for _, e := range entries {
		if name, ok := strings.CutSuffix(e.Name, partialSuffix); ok {
			if _, ours := storefmt.ParseName(name); ours || e.Name == trialName {
				err = errors.Join(err, folder.Remove(e.Name))
			}
		}
	}
	return id, errors.Join(err, folder.SyncNames())
}

func hasIdentity(folder disk.FS, id string) bool {
	entries, _ := folder.List()
	return slices.ContainsFunc(entries, func(e disk.Entry) bool {
		return strings.HasPrefix(e.Name, identityPrefix) && strings.Contains(e.Name, "."+id+".")
	})
}

// renewIdentity durably gives a claimed folder a new disk identity, and returns it.
func renewIdentity(folder disk.FS, old string) (string, error) {
	entries, err := folder.List()
	if err != nil {
		return "", err
	}
	renewed := rand.Text()
	for _, e := range entries {
		if strings.HasPrefix(e.Name, identityPrefix) {
			if err := folder.Rename(e.Name, strings.Replace(e.Name, "."+old+".", "."+renewed+".", 1)); err != nil {
				return "", err
			}
		}
	}
	return renewed, folder.SyncNames()
}

func checkIdentity(identity, cluster, node string) (string, error) {
	switch field := strings.SplitN(strings.TrimPrefix(identity, identityPrefix), ".", 4); {
	case len(field) != 4 || field[0] != folderFormat:
		return "", errs.New(errs.Precondition,
			"the folder is marked %s, and this program knows only format %s: run the version that made it", identity, folderFormat)
	case field[1] != cluster:
		return "", errs.New(errs.Precondition,
			"the folder belongs to cluster %s, but these masters are of cluster %s: check their addresses and their folders, and keep this one",
			field[1], cluster)
	case field[3] != node:
		return "", errs.New(errs.Precondition,
			"the folder belongs to storage node %q, not %q: start the node under that name, or choose another --dir", field[3], node)
	default:
		return field[2], nil
	}
}

func touch(folder disk.FS, name string, contents []byte) error {
	f, err := folder.Edit(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(contents, 0)
	return errors.Join(err, f.Sync(), f.Close())
}
