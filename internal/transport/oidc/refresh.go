package oidc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// addsOfflineAccess reports whether a sign-in needs a refresh token, and should ask for it with a scope that the access file does not list.
func addsOfflineAccess(provider *api.Provider, found *gooidc.Provider) bool {
	var offers struct {
		Scopes []string `json:"scopes_supported"`
	}
	_, renewed := fleet.Recheck(provider)
	return renewed && found.Claims(&offers) == nil && slices.Contains(offers.Scopes, gooidc.ScopeOfflineAccess) &&
		!slices.Contains(provider.Scopes, gooidc.ScopeOfflineAccess)
}

// refreshOptions returns the parameters with which a browser's sign-in asks for a refresh token. OpenID Connect demands a prompt with that
// scope. Some providers have a parameter in its place, which the others must ignore.
func refreshOptions(provider *api.Provider, found *gooidc.Provider) []oauth2.AuthCodeOption {
	if _, renewed := fleet.Recheck(provider); !renewed || slices.Contains(provider.Scopes, gooidc.ScopeOfflineAccess) {
		return nil
	}
	if addsOfflineAccess(provider, found) {
		return []oauth2.AuthCodeOption{oauth2.ApprovalForce}
	}
	return []oauth2.AuthCodeOption{oauth2.ApprovalForce, oauth2.AccessTypeOffline}
}

// Refresh asks a provider about a person again. The ID token that it returns has yet to be verified.
func Refresh(ctx context.Context, provider *api.Provider, refreshToken string) (Tokens, error) {
	found, ctx, err := discover(ctx, provider)
	if err != nil {
		return Tokens{}, err
	}
	answer, err := clientConfig(provider, found, "").TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	if err == nil {
		if idToken, _ := answer.Extra("id_token").(string); idToken == "" { // OpenID Connect Core 12.2 allows that.
			return askUserInfo(ctx, provider, found, answer)
		}
		return tokensIn(answer, nil)
	}
	refusal, answered := errors.AsType[*oauth2.RetrieveError](err)
	if !answered || refusal.ErrorCode == "" || refusal.Response.StatusCode >= http.StatusInternalServerError || refusal.Response.StatusCode == http.StatusTooManyRequests {
		return Tokens{}, providerDown(provider, err)
	}
	return Tokens{}, fmt.Errorf("%s no longer vouches for this session (%.100s)", provider.Name, refusal.ErrorCode)
}

func askUserInfo(ctx context.Context, provider *api.Provider, found *gooidc.Provider, refreshed *oauth2.Token) (Tokens, error) {
	if found.UserInfoEndpoint() == "" {
		return Tokens{}, fmt.Errorf("%s renews a session without an ID token, and has no UserInfo endpoint: "+
			"an admin must make its recheck as long as its session", provider.Name)
	}
	info, err := found.UserInfo(ctx, oauth2.StaticTokenSource(refreshed))
	if err != nil {
		return Tokens{}, providerDown(provider, err)
	}
	account, err := accountOf(provider, info)
	return Tokens{Refresh: refreshed.RefreshToken, Account: &account}, err
}
