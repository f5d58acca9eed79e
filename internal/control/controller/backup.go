package controller

import (
	"encoding/base64"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A backup is kept far from the controllers, so the addresses in it that may have a password or a token are encrypted. Each is
// replaced where it stands, by an address that leads nowhere.
const encryptedPrefix = "https://encrypted.invalid/"

func (c *controller) toBackup(snapshot []byte) ([]byte, error) {
	backup, err := statelog.ToBackup(snapshot)
	if err != nil {
		return nil, err
	}
	return c.encryptAddresses(backup)
}

func (c *controller) fromBackup(backup []byte) ([]byte, error) {
	backup, err := c.decryptAddresses(backup)
	if err != nil {
		return nil, err
	}
	if err := checkNotRemoved(c.Identity.Node(), backup); err != nil {
		return nil, err
	}
	mark, _ := proto.Marshal(&api.Snapshot{FromBackup: true}) // Encoded messages are merged by joining them.
	return statelog.FromBackup(append(backup, mark...))
}

// membersIn is consensus.Config.MembersIn.
func membersIn(backup []byte) *api.MemberList {
	snapshot := new(api.Snapshot)
	_ = proto.Unmarshal(backup, snapshot) // fromBackup reports what is wrong with it.
	return snapshot.MemberList
}

// checkNotRemoved refuses a backup that revokes the controller which is to restore it. No relay or store would connect to that.
func checkNotRemoved(controller *api.Node, backup []byte) error {
	if fleet.ListRevokes(membersIn(backup), controller) {
		return fmt.Errorf("%s was removed from the fleet before it was taken: restore with the identity folder of a later controller", controller.Name)
	}
	return nil
}

func (c *controller) encryptAddresses(snapshot []byte) ([]byte, error) {
	return rewriteAddresses(snapshot, func(address string, isWebhook bool) (string, error) {
		// A webhook's token is often in its path.
		if !isWebhook && !fleet.HasLogin(address) && !strings.HasPrefix(address, encryptedPrefix) {
			return address, nil
		}
		encrypted, err := c.Identity.Authority().EncryptForBackup([]byte(address), c.Identity.MemberList().GetKeys())
		return encryptedPrefix + base64.RawURLEncoding.EncodeToString(encrypted), err
	})
}

func (c *controller) decryptAddresses(snapshot []byte) ([]byte, error) {
	return rewriteAddresses(snapshot, func(address string, _ bool) (string, error) {
		text, ok := strings.CutPrefix(address, encryptedPrefix)
		if !ok {
			return address, nil
		}
		encrypted, _ := base64.RawURLEncoding.DecodeString(text)
		plain, err := c.Identity.Authority().DecryptFromBackup(encrypted, c.Identity.MemberList().GetKeys())
		return string(plain), err
	})
}

// rewriteAddresses changes every address that has come from a service file, wherever the snapshot has a copy of it.
func rewriteAddresses(data []byte, change func(address string, isWebhook bool) (string, error)) ([]byte, error) {
	snapshot := new(api.Snapshot)
	if err := proto.Unmarshal(data, snapshot); err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", err)
	}
	err := protorange.Range(snapshot.ProtoReflect(), func(at protopath.Values) (err error) {
		rewrite := func(address *string, isWebhook bool) {
			if err == nil && *address != "" {
				*address, err = change(*address, isWebhook)
			}
		}
		message, ok := at.Index(-1).Value.Interface().(protoreflect.Message)
		if !ok {
			return nil
		}
		switch m := message.Interface().(type) {
		case *api.Source:
			rewrite(&m.Repository, false)
		case *api.Forge:
			rewrite(&m.Url, false)
		case *api.Comparison:
			rewrite(&m.Prometheus, false)
		case *api.Notice:
			rewrite(&m.Url, true)
		case *api.Service:
			for i := range m.Notify {
				rewrite(&m.Notify[i], true)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(snapshot)
}
